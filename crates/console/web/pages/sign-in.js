import { Failed, Loading, html } from "../parts.js";

export const Welcome = ({ children }) => html`
  <main class="welcome">
    <div class="card">
      <h1 class="brand">
        <img src="console/icon.svg" alt="" />
        Harbourline
      </h1>
      ${children}
    </div>
  </main>
`;

export function SignIn({ isBusy, problem, onToken }) {
  const submit = (event) => {
    event.preventDefault();
    onToken(event.target.elements.token.value.trim());
  };
  // The rest of the API's advice is about headers, and meant for programmers.
  if (problem?.code === "UNAUTHENTICATED") {
    problem = { code: problem.code, message: problem.message.replace(/ Send .*/, "") };
  }
  if (isBusy)
    return html`<${Welcome}><${Loading} what="your parties" /><//>`;
  return html`
    <${Welcome}>
      <form onSubmit=${submit}>
        ${
          problem &&
          html`<${Failed} title="Not signed in" problem=${problem} />`
        }
        <label>
          Access token
          <input name="token" type="password" required autofocus autocomplete="off" />
        </label>
        <p class="quiet">
          It comes from your identity provider, or from <code>harbourline token</code>. It is kept
          in this tab alone, until you close it.
        </p>
        <button class="primary">Sign in</button>
      </form>
    <//>
  `;
}
