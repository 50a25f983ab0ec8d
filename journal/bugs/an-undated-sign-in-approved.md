# A sign-in with no date approved a request

**Found by** the developer of [the first fix](approval-took-an-old-sign-in.md), a model, and a tester's lead about the account page.

**How it showed.** With a provider whose metadata did not list `auth_time`, an open browser could take `prompt` and `max_age` out of the address, and approve with no credential.
The account page, which deactivates and changes passwords, never asked for a new sign-in at all.

**Cause.** A missing claim was excused by the metadata. But `claims_supported` need not be complete, and a provider leaves the claim out just when `max_age` has been removed.

**Fix.** Both need an `auth_time` that follows the start of the flow. OpenID Connect Core, section 15.1, obliges every provider to give it.

**Options that lost.** Remembering that a provider has once sent the claim protects nothing until it has. A setting to excuse it would keep the hole.

**Cost.** Members of a provider that breaks that rule need a password for such requests. The scripted provider of `access/approval_passes_another_request` is one, so that script was given the claim.

**Tests.** `tests/signon/test_single_sign_on.py`: the two about a new sign-in, and the one about dates.
