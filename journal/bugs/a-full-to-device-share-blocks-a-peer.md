# A server whose to-device share is full has all its traffic refused

K35, from the project's own papers, reproduced by an independent tester of the known bugs, a model: `known/k35_full_to_device_share_blocks_server`. **Open: no whole fix is possible.**

**How it shows.** One server's messages for offline devices fill its quarter of `shares.to_device` within a day. Each transaction with another such message gets a 429, and the room messages behind it wait.
It ends when the devices sync, or when the oldest messages are a day old and [make way](to-device-dropped.md).

**Why.** A transaction's answer has errors for events and none for EDUs, and its sender repeats it until it gets a 200. So with no space, there are three choices: store the message and pass the budget,
answer 200 and lose it, or refuse everything. Refusing is the only one that loses nothing and that the sender can see.

| Option that lost | Why |
|---|---|
| Store the transaction's events, and answer 429 | They would overtake their keys, and only that one transaction would gain |
| Let one server use the whole class | It delays the stop fourfold, and then every other sender is refused too |
| Take the space from history | Any server that shares a room could then delete our members' messages |

**Test.** The expected failure is `tests/known_bugs/known/test_k35_full_to_device_share_blocks_server.py`.
