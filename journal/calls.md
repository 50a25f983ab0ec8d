# Calls

**Problem.** With relays forced, two Elements connected through Synapse and coturn, and not through Cairn.

Credentials are the HMAC that coturn's `use-auth-secret` expects, so no front stores or asks anything.

| Choice | Other option | Why |
|---|---|---|
| With no relay, `/voip/turnServer` gives `{}` | 404 | Clients are used to that from Synapse |
| With no LiveKit, `/rtc/transports` gives 404 | An empty list | Clients take the list as final |
| Credentials last a day | An hour | A relay may refuse to renew an allocation in a long call |

aioice gets an allocation from a real coturn with each node's credentials, and is refused once they expire. No Element has placed a call through these routes.
