//! Accounts on the stage, in few words.

use std::time::Duration;

use ledger::{
    AccountName, AccountScope, AccountSetting, AccountState, AccountStatus, Offset, Problem,
};
use participant::{PendingCommand, Poll, SetAccount, Tie};
use rand::RngExt;

use super::Stage;
use super::business::{parse, party};

pub fn account(name: &str) -> AccountName {
    parse(name)
}

/// As in `a opens a/c7`, `a closes a/c7`, `a opens *`, `registrar freezes a/c7 in BOND` or `registrar opens * in BOND`.
pub fn setting(text: &str) -> AccountSetting {
    let (text, instrument) =
        text.split_once(" in ").map_or((text, None), |(a, b)| (a, Some(parse(b))));
    let (who, state, name) = match Vec::from_iter(text.split(' '))[..] {
        [who, "opens", name] => (who, AccountState::Open, name),
        [who, "freezes", name] => (who, AccountState::Frozen, name),
        [who, "closes", name] => (who, AccountState::Closed, name),
        _ => panic!("`{text}` is not a setting"),
    };
    AccountSetting {
        party: party(who),
        scope: AccountScope::parse(name, instrument).expect("a valid name"),
        state,
    }
}

impl Stage {
    /// Under a new id, by a caller that has seen all that the log has. `None` while the call waits.
    pub fn set_account(&mut self, text: &str) -> Result<Option<Offset>, Problem> {
        let tie = Tie { id: self.rng.random::<u64>().to_string(), ..self.tie() };
        self.set_account_tied(&setting(text), tie)
    }

    pub fn set_account_tied(
        &mut self,
        setting: &AccountSetting,
        tie: Tie,
    ) -> Result<Option<Offset>, Problem> {
        let mut call = PendingCommand::new(SetAccount::new(setting.clone(), tie), Duration::ZERO);
        // A refusal takes two trips through the log.
        for _ in 0..3 {
            if let Poll::Ready(offset) = self.poll(self.host(&setting.party), &mut call)? {
                return Ok(Some(offset));
            }
            self.run();
        }
        Ok(None)
    }

    /// Every party opens `*`, as it must after a resumption.
    pub fn reopen_accounts(&mut self) {
        for party in Vec::from_iter(self.registry.directory.parties.names()) {
            self.set_account(&format!("{party} opens *")).expect("nothing stands in its way");
        }
    }

    /// As its owner is shown it.
    pub fn account_status(&self, name: &str) -> Result<AccountStatus, Problem> {
        self.ask(&account(name).party, |snapshot| snapshot.account_status(account(name)))
    }
}
