# Every endpoint, at two sizes

The whole table, as it was measured before 0.4.0. [Endpoints](../docs/developers/endpoints.md) has the summary.

`python -m tests.endpoints.measure [PATTERN]` takes about four minutes. It builds two servers, each one node with four
shards, one shard worker and one front, and gives the median server CPU of nine requests to each, less what it spends
when idle. Work within 20 ms of a write's reply counts; later background work, such as spreading a new display name,
does not, nor does the work of preparing a request. Lists of members or state, and first syncs, are checked against what
the server was given. Each row is from whichever of three runs had the worst ratio. They had 2 cores of a
shared machine with a load average of 50 to 300, so times are up to twice those of a quiet one. Differences below about
1 ms are noise, and a time that came out as zero or less is passed over.

| | Usual | Ten times |
|---|--:|--:|
| Users | 200 | 2,000 |
| The caller's rooms, all published and in one space | 100 | 1,000 |
| Members of the large room: local, remote | 50, 1,000 | 500, 10,000 |
| Its messages: compacted, held | 1,000, 1,000 | 10,000, 10,000 |
| Its threads, and replies in one | 20 | 200 |
| Devices; aliases, tags, rules and account data | 10 of each | 100 of each |
| One-time keys, backed-up keys | 50, 500 | 500, 5,000 |
| A file, a picture | 100 kB, 0.3 megapixels | 1 MB, 3 megapixels |

Where the second column below is empty, the request asks for the same on both servers. A ratio is bold if, beyond
the noise, it passes 2 there, or 13 elsewhere. The command then exits with 1. **Two of the three runs passed.** In the
other, `PUT room_keys/keys/{room}` was bold. Its ratios in the rest were 1.4 and 0.9: nine short requests take half a
second, so one of the server's background jobs probably covered them. First syncs come nearest to the limit, as part of
the larger server's events no longer fits in the caches.

The first sliding window, `/keys/changes`, `/notifications` and both kinds of directory search also do a little for each room or
match. A room search reads the first 1,000 characters of a name, topic or alias.

A test fails if a client or federation handler has no row. The one exception is the v1 `/invite` of room versions
1 and 2. Requests that Cairn passes on to another server, such as a remote join, are not timed here.

| Endpoint | Job grows with | Usual | Ten times | Ratio |
|---|---|--:|--:|--:|
| `GET sync`, first, lazy | rooms | 38.7 | 454.9 | 11.8 |
| `GET sync`, first, not lazy | rooms, members | 33.9 | 416.9 | 12.3 |
| `GET sync`, one new message |  | 1.0 | 1.1 | 1.0 |
| `POST unstable/org.matrix.simplified_msc3575/sync`, first window |  | 11.8 | 19.8 | 1.7 |
| `POST unstable/org.matrix.simplified_msc3575/sync`, one new message |  | 0.8 | 1.0 | 1.3 |
| `GET joined_rooms` | rooms | 1.5 | 4.8 | 3.3 |
| `GET notifications` |  | 9.9 | 14.9 | 1.5 |
| `GET rooms/{room}/messages` |  | 2.4 | 2.6 | 1.1 |
| `GET rooms/{room}/context/{event}` |  | 2.6 | 3.9 | 1.5 |
| `GET rooms/{room}/event/{event}` |  | 0.9 | 0.8 | 1.0 |
| `GET rooms/{room}/state` | members | 4.7 | 44.7 | 9.5 |
| `GET rooms/{room}/state/m.room.create` |  | 1.0 | 1.0 | 1.0 |
| `GET rooms/{room}/state/m.room.member/{remote}` |  | 1.0 | 1.2 | 1.2 |
| `GET rooms/{room}/members` | members | 5.1 | 51.0 | 9.9 |
| `GET rooms/{room}/joined_members` | members | 5.6 | 49.6 | 8.9 |
| `GET rooms/{room}/aliases` | aliases | 0.8 | 1.1 | 1.4 |
| `GET v1/rooms/{room}/relations/{root}` |  | 1.9 | 2.4 | 1.2 |
| `GET v1/rooms/{room}/relations/{root}/m.thread` |  | 2.1 | 2.7 | 1.3 |
| `GET v1/rooms/{room}/relations/{root}/m.thread/m.room.message` |  | 2.1 | 2.6 | 1.2 |
| `GET v1/rooms/{room}/threads` |  | 3.1 | 4.0 | 1.3 |
| `GET v1/rooms/{room}/timestamp_to_event` |  | 3.2 | 4.2 | 1.3 |
| `GET v1/rooms/{space}/hierarchy` | children | 6.2 | 27.9 | 4.5 |
| `GET v1/room_summary/{room}` |  | 0.4 | 0.4 | 1.0 |
| `GET unstable/…/rooms/{room}/checkpoints` |  | 1.4 | 1.6 | 1.1 |
| `GET unstable/…/rooms/{room}/checkpoints/1/state` |  | 9.0 | 12.1 | 1.4 |
| `GET publicRooms` |  | 2.4 | 3.0 | 1.2 |
| `POST publicRooms` | rooms searched | 2.4 | 2.9 | 1.2 |
| `GET directory/room/{alias}` |  | 1.3 | 1.4 | 1.1 |
| `PUT directory/room/{alias}` |  | 7.5 | 9.8 | 1.3 |
| `DELETE directory/room/{alias}` |  | 9.6 | 10.0 | 1.0 |
| `GET directory/list/room/{room}` |  | 0.3 | 0.3 | 1.0 |
| `PUT directory/list/room/{room}` |  | 3.7 | 4.3 | 1.2 |
| `PUT rooms/{room}/send/m.room.message/{n}` |  | 6.2 | 6.5 | 1.1 |
| `PUT rooms/{room}/state/m.room.topic` |  | 4.2 | 4.1 | 1.0 |
| `PUT rooms/{room}/state/org.example.widget/0` |  | 4.3 | 3.9 | 0.9 |
| `PUT rooms/{room}/redact/{new}/{n}` |  | 5.0 | 6.1 | 1.2 |
| `PUT rooms/{room}/typing/{ada}` |  | 0.9 | 2.0 | 2.1 |
| `POST rooms/{room}/receipt/m.read/{new}` |  | 3.2 | 3.3 | 1.0 |
| `POST rooms/{room}/read_markers` |  | 3.8 | 4.1 | 1.1 |
| `POST rooms/{room}/report` |  | 2.7 | 3.1 | 1.1 |
| `POST rooms/{room}/report/{event}` |  | 2.6 | 2.8 | 1.1 |
| `POST createRoom` |  | 10.0 | 11.7 | 1.2 |
| `POST rooms/{own}/upgrade` |  | 14.5 | 15.9 | 1.1 |
| `POST join/{alias}` |  | 13.0 | 13.9 | 1.1 |
| `POST rooms/{room}/join` |  | 9.2 | 10.2 | 1.1 |
| `POST knock/{door}` |  | 6.2 | 8.4 | 1.4 |
| `POST rooms/{room}/invite` |  | 8.7 | 9.6 | 1.1 |
| `POST rooms/{room}/kick` |  | 6.5 | 6.8 | 1.1 |
| `POST rooms/{room}/ban` |  | 5.2 | 5.9 | 1.1 |
| `POST rooms/{room}/unban` |  | 5.6 | 6.2 | 1.1 |
| `POST rooms/{room}/leave` |  | 7.3 | 8.5 | 1.2 |
| `POST rooms/{room}/forget` |  | 2.5 | 3.4 | 1.4 |
| `GET /.well-known/matrix/server` |  | 0.1 | 0.1 | 1.3 |
| `GET key/v2/server` |  | 0.1 | 0.1 | 1.1 |
| `GET key/v2/query/{server}` |  | 0.8 | 0.8 | 1.0 |
| `POST key/v2/query` |  | 0.4 | 0.7 | 1.5 |
| `GET federation/v1/version` |  | 0.1 | 0.1 | 1.3 |
| `PUT federation/v1/send/{n}`, 1 event |  | 4.9 | 5.4 | 1.1 |
| `PUT federation/v1/send/{n}`, 50 events |  | 18.0 | 17.3 | 1.0 |
| `GET federation/v1/event/{event}` |  | 2.1 | 2.1 | 1.0 |
| `GET federation/v1/event_auth/{room}/{join}` |  | 2.5 | 2.8 | 1.1 |
| `GET federation/v1/backfill/{room}` |  | 2.4 | 2.6 | 1.1 |
| `POST federation/v1/get_missing_events/{room}` |  | 1.5 | 1.8 | 1.2 |
| `GET federation/v1/state/{room}` | members | 20.7 | 159.7 | 7.7 |
| `GET federation/v1/state_ids/{room}` | members | 15.1 | 146.3 | 9.7 |
| `GET federation/v1/timestamp_to_event/{room}` |  | 3.7 | 5.5 | 1.5 |
| `GET federation/unstable/…/rooms/{room}/checkpoints` |  | 1.9 | 2.2 | 1.2 |
| `GET federation/unstable/…/rooms/{room}/checkpoints/1/state` |  | 9.1 | 12.0 | 1.3 |
| `GET federation/v1/hierarchy/{space}` | children | 8.6 | 33.3 | 3.9 |
| `GET federation/v1/publicRooms` |  | 3.1 | 3.6 | 1.2 |
| `POST federation/v1/publicRooms` | rooms searched | 2.5 | 2.8 | 1.2 |
| `GET federation/v1/query/directory` |  | 1.2 | 1.3 | 1.1 |
| `GET federation/v1/query/profile` |  | 0.7 | 0.7 | 1.0 |
| `GET federation/v1/openid/userinfo` |  | 1.2 | 1.3 | 1.0 |
| `GET federation/v1/user/devices/{ada}` | devices | 1.1 | 1.9 | 1.7 |
| `POST federation/v1/user/keys/query` | users asked for | 3.6 | 27.6 | 7.8 |
| `POST federation/v1/user/keys/claim` |  | 3.4 | 3.7 | 1.1 |
| `GET federation/v1/media/download/{file}` | bytes | 4.2 | 11.3 | 2.7 |
| `GET federation/v1/media/thumbnail/{picture}` | pixels | 13.5 | 29.5 | 2.2 |
| `GET federation/v1/make_join/{room}/{user}` |  | 1.8 | 2.0 | 1.1 |
| `PUT federation/v2/send_join/{room}/{id}` | members | 27.9 | 197.3 | 7.1 |
| `PUT federation/v2/send_join/{room}/{id}`, no members |  | 11.9 | 15.2 | 1.3 |
| `PUT federation/v1/send_join/{room}/{id}` | members | 25.9 | 183.7 | 7.1 |
| `GET federation/v1/make_leave/{room}/{user}` |  | 2.3 | 2.6 | 1.1 |
| `PUT federation/v2/send_leave/{room}/{id}` |  | 9.0 | 8.8 | 1.0 |
| `PUT federation/v1/send_leave/{room}/{id}` |  | 9.8 | 10.4 | 1.1 |
| `GET federation/v1/make_knock/{place}/{user}` |  | 2.1 | 2.2 | 1.0 |
| `PUT federation/v1/send_knock/{place}/{id}` |  | 5.5 | 6.5 | 1.2 |
| `PUT federation/v2/invite/{place}/{id}` |  | 5.9 | 7.1 | 1.2 |
| `GET /.well-known/matrix/client` |  | 0.2 | 0.2 | 1.1 |
| `GET versions` |  | 0.1 | 0.1 | 1.1 |
| `GET capabilities` |  | 0.1 | 0.2 | 1.3 |
| `GET login` |  | 0.2 | 0.2 | 1.2 |
| `GET account/whoami` |  | 0.1 | 0.2 | 1.8 |
| `GET account/3pid` |  | 0.1 | 0.1 | 1.1 |
| `GET register/available` |  | 0.8 | 0.8 | 1.0 |
| `GET v1/register/m.login.registration_token/validity` |  | 0.7 | 0.8 | 1.1 |
| `GET devices` | devices | 1.1 | 1.7 | 1.5 |
| `GET devices/{device}` |  | 0.6 | 0.6 | 1.1 |
| `PUT devices/{device}` | rooms | 19.1 | 80.8 | 4.2 |
| `GET profile/{ada}` |  | 1.0 | 1.1 | 1.1 |
| `GET profile/{ada}/displayname` |  | 0.6 | 0.7 | 1.1 |
| `PUT profile/{ada}/m.tz` |  | 2.4 | 2.7 | 1.1 |
| `DELETE profile/{ada}/m.tz` |  | 3.0 | 3.6 | 1.2 |
| `POST user_directory/search` | matches, members | 8.5 | 51.9 | 6.1 |
| `POST users/{bob}/report` |  | 3.1 | 3.8 | 1.2 |
| `POST user/{ada}/openid/request_token` |  | 0.3 | 0.7 | 2.5 |
| `POST user/{ada}/filter` |  | 3.4 | 5.2 | 1.5 |
| `GET user/{ada}/filter/{filter}` |  | 0.5 | 0.5 | 1.0 |
| `GET user/{ada}/account_data/kind0` |  | 0.5 | 0.7 | 1.2 |
| `PUT user/{ada}/account_data/kind0` |  | 3.7 | 4.6 | 1.2 |
| `GET user/{ada}/rooms/{room}/account_data/kind0` |  | 0.9 | 1.0 | 1.1 |
| `PUT user/{ada}/rooms/{room}/account_data/kind0` |  | 3.3 | 4.2 | 1.3 |
| `GET user/{ada}/rooms/{room}/tags` | tags | 0.4 | 0.5 | 1.2 |
| `PUT user/{ada}/rooms/{room}/tags/u.0` | tags | 3.4 | 4.9 | 1.5 |
| `DELETE user/{ada}/rooms/{room}/tags/u.x` | tags | 3.2 | 3.7 | 1.2 |
| `GET pushrules/` | rules | 1.3 | 1.5 | 1.2 |
| `GET pushrules/global/` | rules | 0.9 | 1.1 | 1.2 |
| `GET pushrules/global/room/{muted}` |  | 0.8 | 1.0 | 1.3 |
| `GET pushrules/global/room/{muted}/enabled` |  | 0.7 | 0.8 | 1.2 |
| `PUT pushrules/global/room/{muted}` | rules | 4.8 | 5.5 | 1.2 |
| `PUT pushrules/global/room/{muted}/enabled` | rules | 4.8 | 6.9 | 1.4 |
| `DELETE pushrules/global/sender/{bob}` | rules | 4.2 | 5.8 | 1.4 |
| `GET pushers` | pushers | 1.6 | 1.7 | 1.1 |
| `POST pushers/set` |  | 6.7 | 6.4 | 1.0 |
| `GET presence/{ada}/status` |  | 1.1 | 1.6 | 1.4 |
| `PUT presence/{ada}/status` | rooms | 13.1 | 63.0 | 4.8 |
| `POST keys/upload` |  | 4.5 | 6.0 | 1.3 |
| `POST keys/claim` |  | 4.2 | 5.6 | 1.3 |
| `POST keys/query` | users asked for | 3.5 | 25.5 | 7.2 |
| `GET keys/changes` |  | 3.0 | 5.5 | 1.8 |
| `POST keys/device_signing/upload` |  | 6.1 | 6.8 | 1.1 |
| `POST keys/signatures/upload` |  | 1.4 | 1.8 | 1.3 |
| `PUT sendToDevice/m.room.encrypted/{n}` | recipients | 5.8 | 31.6 | 5.5 |
| `GET room_keys/version` |  | 0.8 | 0.8 | 1.1 |
| `GET room_keys/version/{backup}` |  | 0.9 | 1.1 | 1.2 |
| `PUT room_keys/version/{backup}` |  | 3.4 | 4.1 | 1.2 |
| `GET room_keys/keys` | keys | 7.9 | 85.3 | 10.8 |
| `GET room_keys/keys/{room}` | keys | 3.8 | 40.7 | 10.6 |
| `GET room_keys/keys/{room}/s0` |  | 0.8 | 0.8 | 1.0 |
| `PUT room_keys/keys` |  | 4.2 | 4.4 | 1.1 |
| `PUT room_keys/keys/{room}` |  | 3.7 | 26.0 | **7.1** |
| `PUT room_keys/keys/{room}/{n}` |  | 3.6 | 4.3 | 1.2 |
| `POST room_keys/version` |  | 3.5 | 4.6 | 1.3 |
| `GET v1/media/config` |  | 0.3 | 0.3 | 1.1 |
| `GET v1/media/preview_url` |  | 1.4 | 1.7 | 1.2 |
| `POST media/v3/upload` | bytes | 7.8 | 23.4 | 3.0 |
| `POST media/v1/create` |  | 5.1 | 5.2 | 1.0 |
| `PUT media/v3/upload/{server}/{id}` | bytes | 7.2 | 22.3 | 3.1 |
| `GET v1/media/download/{server}/{file}` | bytes | 2.9 | 8.2 | 2.8 |
| `GET v1/media/thumbnail/{server}/{picture}` | pixels | 14.8 | 32.7 | 2.2 |
| `POST register` |  | 57.7 | 57.0 | 1.0 |
| `POST login` | rooms | 66.5 | 139.7 | 2.1 |
| `POST refresh` |  | 2.8 | 3.3 | 1.2 |
| `POST logout` | rooms | 23.0 | 109.2 | 4.7 |
| `DELETE devices/{spare}` | rooms | 76.7 | 167.8 | 2.2 |
| `POST delete_devices` | rooms | 75.6 | 148.4 | 2.0 |
| `POST logout/all` |  | 5.5 | 6.5 | 1.2 |
| `POST account/password` |  | 125.5 | 132.1 | 1.1 |
| `POST account/deactivate` |  | 58.7 | 67.4 | 1.1 |
| `DELETE room_keys/keys/{room}/s0` |  | 4.2 | 7.0 | 1.7 |
| `DELETE room_keys/keys/{room}` | keys | 5.7 | 32.6 | 5.7 |
| `DELETE room_keys/keys` | keys | 7.7 | 71.6 | 9.3 |
| `DELETE room_keys/version/{backup}` | keys | 3.5 | 4.0 | 1.1 |
| `PUT profile/{ada}/displayname` | rooms | 25.6 | 39.9 | 1.6 |
