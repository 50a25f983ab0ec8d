// One device of matrix-js-sdk with its Rust crypto, used as Element uses it.
import { serve, until } from "./commands.mjs";

import attachments from "matrix-encrypt-attachment";
import * as sdk from "matrix-js-sdk";
import { decodeRecoveryKey } from "matrix-js-sdk/lib/crypto-api/index.js";
import { SlidingSync } from "matrix-js-sdk/lib/sliding-sync.js";

const LIST_STATE = [
  ["m.room.create", ""],
  ["m.room.name", ""],
  ["m.room.encryption", ""],
  ["m.room.member", "$ME"],
  ["m.room.member", "$LAZY"],
];
const OPEN_ROOM = { timeline_limit: 20, required_state: [["*", "*"]] };

let client, crypto, sliding, credentials, storageKey;
let holdsSyncs = false;
let releaseSync;

async function fetchFn(url, options) {
  if (holdsSyncs && String(url).includes("/sync")) await new Promise((go) => (releaseSync = go));
  return fetch(url, options);
}

function slidingSync(baseUrl, windowSize) {
  // The SDK names a subscription in one request only, so the list's limit is the one that lasts.
  const list = { ranges: [[0, windowSize - 1]], timeline_limit: 20, required_state: LIST_STATE };
  return new SlidingSync(baseUrl, new Map([["all", list]]), OPEN_ROOM, client, 10_000);
}

async function decrypted(roomId, eventId) {
  const event = await until(() => client.getRoom(roomId)?.findEventById(eventId));
  if (!event.isEncrypted()) throw new Error(`${eventId} came in the clear`);
  await client.decryptEventIfNeeded(event);
  await until(() => !event.isBeingDecrypted() && !event.isDecryptionFailure());
  return event.getContent();
}

async function send(roomId, content) {
  return (await client.sendMessage(roomId, content)).event_id;
}

await serve({
  // With a `windowSize`, the device uses sliding sync and never calls /sync.
  async signIn(baseUrl, user, password, windowSize, options = {}) {
    credentials = { type: "m.login.password", identifier: { type: "m.id.user", user }, password };
    const login = await sdk.createClient({ baseUrl }).loginRequest(credentials);
    client = sdk.createClient({
      baseUrl,
      accessToken: login.access_token,
      userId: login.user_id,
      deviceId: login.device_id,
      timelineSupport: true,
      fetchFn,
      cryptoCallbacks: { getSecretStorageKey: async ({ keys }) => [Object.keys(keys)[0], storageKey] },
    });
    await client.initRustCrypto({ useIndexedDB: false });
    crypto = client.getCrypto();
    sliding = windowSize ? slidingSync(baseUrl, windowSize) : undefined;
    await client.startClient({
      lazyLoadMembers: true,
      initialSyncLimit: 5,
      slidingSync: sliding,
      ...options,
    });
    await until(() => client.isInitialSyncComplete());
    return [login.user_id, login.device_id];
  },

  // As after a soft logout: the same device ID and the same keys.
  async signInAgain() {
    const request = { ...credentials, device_id: client.getDeviceId() };
    const login = await sdk.createClient({ baseUrl: client.baseUrl }).loginRequest(request);
    client.syncApi.stop();
    client.setAccessToken(login.access_token);
    client.clientRunning = false;
    client.syncApi = undefined;
    await client.startClient({ lazyLoadMembers: true });
    await until(() => client.getSyncState() === "SYNCING");
  },

  // As over a bad link. A message of its own ends the poll that is open.
  async holdSyncs(roomId) {
    holdsSyncs = true;
    await send(roomId, { msgtype: "m.text", body: "hold on" });
    await until(() => releaseSync);
  },

  async releaseSyncs() {
    holdsSyncs = false;
    releaseSync();
    releaseSync = undefined;
  },

  async useServer(baseUrl) {
    client.baseUrl = client.http.opts.baseUrl = baseUrl;
  },

  async createEncryptedRoom(name, invite) {
    const content = { algorithm: "m.megolm.v1.aes-sha2" };
    const initial_state = [{ type: "m.room.encryption", state_key: "", content }];
    return (await client.createRoom({ name, invite, initial_state })).room_id;
  },

  async acceptInvitation(roomId) {
    await until(() => client.getRoom(roomId)?.getMyMembership() === "invite");
    await client.joinRoom(roomId);
  },

  // Asks the server about a user's devices only once: later ones must be announced by a sync.
  async awaitDevices(roomId, devices) {
    for (const [userId, deviceId] of devices) {
      await until(async () => {
        const room = client.getRoom(roomId);
        if (room?.getMyMembership() !== "join") return false;
        await room.loadMembersIfNeeded();
        if (room.getMember(userId)?.membership !== "join") return false;
        return (await crypto.getUserDeviceInfo([userId], true)).get(userId)?.has(deviceId);
      });
    }
  },

  async dropRoomKey(roomId) {
    await crypto.forceDiscardSession(roomId);
  },

  async say(roomId, body) {
    return send(roomId, { msgtype: "m.text", body });
  },

  async sendFile(roomId, hex) {
    const { data, info } = await attachments.encryptAttachment(Buffer.from(hex, "hex"));
    const type = "application/octet-stream";
    const { content_uri: url } = await client.uploadContent(Buffer.from(data), { type });
    return send(roomId, { msgtype: "m.file", body: "minutes.bin", file: { ...info, url } });
  },

  async awaitMessage(roomId) {
    const events = () => client.getRoom(roomId)?.getLiveTimeline().getEvents();
    return (await until(() => events()?.find((event) => event.isEncrypted()))).getId();
  },

  async read(roomId, eventId) {
    return (await decrypted(roomId, eventId)).body;
  },

  async readFile(roomId, eventId) {
    const { file } = await decrypted(roomId, eventId);
    const url = client.mxcUrlToHttp(file.url, undefined, undefined, undefined, false, true, true);
    const headers = { Authorization: `Bearer ${client.getAccessToken()}` };
    const reply = await fetch(url, { headers });
    if (!reply.ok) throw new Error(`${url}: ${reply.status} ${await reply.text()}`);
    const data = await attachments.decryptAttachment(Buffer.from(await reply.arrayBuffer()), file);
    return Buffer.from(data).toString("hex");
  },

  // Cross-signing, secret storage and a key backup. Returns the recovery key.
  async setUpRecovery() {
    const key = await crypto.createRecoveryKeyFromPassphrase();
    storageKey = key.privateKey;
    await crypto.bootstrapCrossSigning({ authUploadDeviceSigningKeys: (ask) => ask(credentials) });
    await crypto.bootstrapSecretStorage({
      createSecretStorageKey: async () => key,
      setupNewKeyBackup: true,
    });
    return key.encodedPrivateKey;
  },

  async awaitBackup() {
    const held = (await crypto.exportRoomKeys()).length;
    await until(async () => (await client.http.authedRequest("GET", "/room_keys/version")).count >= held);
    return held;
  },

  // Returns how many room keys came back.
  async recover(recoveryKey) {
    storageKey = decodeRecoveryKey(recoveryKey);
    await until(() => crypto.userHasCrossSigningKeys());
    await crypto.bootstrapCrossSigning({});
    await crypto.loadSessionBackupPrivateKeyFromSecretStorage();
    await crypto.checkKeyBackupAndEnable();
    return (await crypto.restoreKeyBackup()).imported;
  },

  async awaitCrossSigned(userId, deviceId) {
    await until(async () => (await crypto.getDeviceVerificationStatus(userId, deviceId))?.signedByOwner);
  },

  // Pages to the start of the room. Returns the ID, type and text of every event.
  async scrollBack(roomId) {
    const timeline = (await until(() => client.getRoom(roomId))).getLiveTimeline();
    while (await client.paginateEventTimeline(timeline, { backwards: true, limit: 10 }));
    return timeline.getEvents().map((e) => [e.getId(), e.getWireType(), e.getWireContent().body ?? null]);
  },

  // Once it has this event, it pages back across any gaps. Returns the IDs of all that it shows.
  async shownUpTo(roomId, eventId) {
    await until(() => client.getRoom(roomId)?.findEventById(eventId));
    const shown = [];
    let timeline = client.getRoom(roomId).getLiveTimeline();
    for (; timeline; timeline = timeline.getNeighbouringTimeline("b")) {
      const paginate = () => client.paginateEventTimeline(timeline, { backwards: true, limit: 10 });
      while (!timeline.getNeighbouringTimeline("b") && (await paginate()));
      shown.unshift(...timeline.getEvents().map((event) => event.getId()));
    }
    return shown;
  },

  async awaitRooms(names) {
    const known = () => client.getRooms().map((room) => room.name);
    await until(() => names.every((name) => known().includes(name)));
    return [known().sort(), sliding.getListData("all").joinedCount];
  },

  async setWindow(size) {
    await sliding.setListRanges("all", [[0, size - 1]]);
  },

  async openRoom(roomId) {
    await sliding.modifyRoomSubscriptions(new Set([roomId]));
  },

  async awaitTyping(roomId, userId) {
    await until(() => client.getRoom(roomId).getMember(userId)?.typing);
  },

  async awaitReceipt(roomId, userId, eventId) {
    await until(() => client.getRoom(roomId).getEventReadUpTo(userId, true) === eventId);
  },

  async awaitAccountData(type) {
    return (await until(() => client.getAccountData(type))).getContent();
  },
});
process.exit();
