// A participant's console: it asks for a token, and shows the parties that the token may read.

import { Problem, connect, savedToken } from "./api.js";
import { Console } from "./app.js";
import { SignIn } from "./pages/sign-in.js";
import { html } from "./parts.js";
import { useEffect, useState } from "./vendor/hooks.js";
import { render } from "./vendor/preact.js";

async function accountsOf(token) {
  if (!/^[!-~]+$/.test(token)) {
    throw new Problem({ code: "UNAUTHENTICATED", message: "That is not a token. Paste it again." });
  }
  const api = connect("", token);
  const { read, act } = await api.call("access");
  if (!read.length) {
    const message = "This token may read no party of this node. Ask for one that may.";
    throw new Problem({ code: "PERMISSION_DENIED", message });
  }
  return read.map((party) => ({ party, api, mayAct: act.includes(party) }));
}

function Start() {
  const [session, setSession] = useState({ token: savedToken.get() });
  const { token, accounts, problem } = session;
  const signOut = (problem) => (savedToken.forget(), setSession({ problem }));
  useEffect(() => {
    if (!token) return;
    const signedIn = (accounts) => (savedToken.set(token), setSession({ token, accounts }));
    accountsOf(token).then(signedIn, signOut);
  }, [token]);

  if (accounts)
    return html`<${Console} accounts=${accounts} onSignOut=${signOut} />`;
  return html`
    <${SignIn} isBusy=${!!token} problem=${problem} onToken=${(token) => setSession({ token })} />
  `;
}

render(
  html`<${Start} />`,
  document.body,
);
