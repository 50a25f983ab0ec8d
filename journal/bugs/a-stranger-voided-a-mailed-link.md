# A stranger voided a member's mailed link

**Found by** a tester of clients, a model: `stranger_voids_address_link`.

**How it showed.** A visitor asked for 50 mails to add addresses, within the rate limits. A member's fresh link then failed.

**Cause.** Those tickets share 64 holders of 50 places. A public hash chose the holder, and a full one dropped its oldest.

**Fix.** From level 7 the hash is keyed, and a full holder drops the oldest ticket of the network that holds most of it. Either alone lost: one customer's IPv6 range can ask for all 3,200 places, and 50 addresses could fill a known holder.
It now takes about 3,000 mails within the hour, from at least 50 networks that each hold one place in the member's group. Some bound is needed while anyone may ask.

**Cost.** Eight bytes a ticket. A request that is repeated across the finalizing of the upgrade is mailed again.

**Test.** `tests/signon/test_strangers_void_no_link.py`.
