// Accounts' full names: a party for its main account, or `PARTY/SUB`.

const SUB_ACCOUNT = /^[A-Za-z0-9._-]{1,35}$/;

/** @type {(account: string) => string} */
export const partyOf = (account) => account.split("/")[0];

/** @type {(leg: {sender: string, receiver: string}) => string[]} */
export const partiesOf = (leg) => [leg.sender, leg.receiver].map(partyOf);

/**
 * @param {string} party
 * @param {string} typed A full name, or a sub-account's own. Nothing stands for the main account.
 * @returns {string}
 */
export function fullName(party, typed) {
  const name = typed.trim();
  return name === "" || name === party ? party : name.includes("/") ? name : `${party}/${name}`;
}

/**
 * @param {string} party
 * @param {string} typed
 * @returns {string | false} Why it can be no account of that party's.
 */
export function faultOfAccount(party, typed) {
  const name = fullName(party, typed);
  if (partyOf(name) !== party) return `That is no account of ${party}.`;
  const isSound = name === party || SUB_ACCOUNT.test(name.slice(party.length + 1));
  return !isSound && "A sub-account's name has up to 35 letters, digits, dots, hyphens and underscores.";
}
