// An OpenID Connect provider. Usage: provider.mjs PORT REDIRECT_URI
// Its development pages sign in any name, which becomes the subject. The username is that name up to any "~".
import Provider from "oidc-provider";

const [port, redirectUri] = process.argv.slice(2);
const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [{ client_id: "cairn", client_secret: "a s3cret/+", redirect_uris: [redirectUri] }],
  claims: { openid: ["sub"], profile: ["preferred_username", "name"] },
  findAccount: (_, sub) => ({
    accountId: sub,
    claims: () => ({ sub, preferred_username: sub.split("~")[0], name: `Dr ${sub}` }),
  }),
});
provider.use(async (context, next) => {
  // Its pages would fetch a font from another site.
  context.set("content-security-policy", "default-src 'self' 'unsafe-inline'");
  await next();
});
provider.listen(port, "127.0.0.1", () => console.log("ready"));
