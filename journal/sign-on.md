# Email, single sign-on and the OAuth 2.0 API

**The problem.** Element's "Forgot password?" ended in a 404, and an organisation could not use its directory. Each step of these flows may reach another front,
or the other cluster of a move, and a link or code must work once, even after a restore. The options that lost were reasoned about, not built.

## Who owns an address or a subject

It hashes to another shard than its account.

| Option | Why not |
|---|---|
| A front claims it, and then links it | A front that dies between the two leaves a claim, which needs a timeout, and the timeout races a slow link |
| All claims on one shard | The link must still be checked in the step that sets a password, so the two rows remain |
| **The claim posts the link, and a link that ends posts the release** | Chosen. The outbox already delivers once and in order |

Removing and adding again can cross: the old release would delete the new claim. So each claim has a serial, and a release names it.
A provider's new account is made by the same post, with its link, so six sign-ins at once under three names made one account.

The key is the issuer, not Synapse's provider name. Otherwise changing `oidc.issuer` would give accounts to whoever has the same subject at the new provider.
An import defers its claims to the cutover, since an address may pass between accounts while Synapse runs. The import shuts a sanctioned account by dropping its password,
which a reset or a provider would have undone, so those links are marked.

## What works once

One table of tickets serves links, login tokens, codes and approvals. A sealed note alone cannot be spent. A list of spent notes goes back in a restore, so a ticket names the
last restore instead. Clients ask to add an address with no access token, so those tickets have no user to bound them: they share 64 holders of 50 each.

Nothing is written on a GET, because a move treats a GET as a read that it may repeat. The consent page, which is needed anyway, makes the POST. A move's tunnel did not carry cookies, and now does.

## OAuth clients

The first design sealed a client's metadata into its ID, under a secret that outlasts key rotation. But anyone may register anything that passes the rules, so a seal proves nothing.
The ID is the plain metadata, checked at each use. A refresh token carries a short digest of its client's ID, so no device row changed, and the path of an authenticated request is untouched.

The API is served only beside a provider. Clients that see it give up their own forms for signing in, which would surprise a server that had only upgraded.

## Trade-offs

- An unknown address gets `M_THREEPID_NOT_FOUND`, as the specification says, which tells a stranger who has an account. Hiding that needs mail sent in the background,
  and then a member cannot be told that the mail server is down. The requests are limited by caller instead.
- The provider's keys are fetched at each sign-in: one more request, and no rule for when a cache is stale.
- Every worker imports Authlib, Jinja2 and aiosmtplib, configured or not. A new interpreter took 0.3 s to start and import them.

## What a trial on three nodes found

It used Chromium, matrix-js-sdk 45.4, `oidc-provider` and an SMTP sink.

| Bug | Cause and fix |
|---|---|
| The reset link for `ada@faß.test` went to `fass.test` | The whole address was case-folded. The domain is now only put in lower case |
| With two nodes paused, a refresh got a 429 after 52 s | The specification has clients sign out at any 4xx, though this SDK does not. It is now a 503. The status changes as the reply leaves: in the handler, that would miss a move's refusals, and stop a retired cluster from passing the request on. A connection that is refused for lack of memory before it is parsed still gets a 429, and a lock its 401 |
| `login%54oken=` in `redirectUrl` came back as a second `loginToken`, and `app:///back` as `app:/back` | One function filtered the raw query, and Authlib then decoded and rebuilt the address. One function now does both jobs, and keeps the spelling |
| A removed address's link said "Confirmed", and worked if the address came back | Only the last step checked. Removal now deletes the tickets |
| A lock used up a link without changing the password | The link was confirmed before the account was checked |
| A locked member's client showed only a failed refresh | Expiry was checked before the lock |
| A member with no password was offered a change of it | The capability was constant |

A wrong guess: a consent form's spent nonce goes back in a restore, so it seemed open to a replay. The restore's new key ends its seal.
