//! Making sure that history is gone, before it is passed over for good.

use api::v1;
use ledger::{Code, Offset, Party, Problem};
use tonic::{Response, Status, Streaming};

use crate::retry::Backoff;
use crate::{Client, Subscription};

impl Client {
    /// For a stream from `after` that has ended with `HISTORY_PRUNED`, which it does without the word of a twin that
    /// is down. It fails with a problem that is worth a retry unless all replicas say so. `None` stands for all parties.
    pub async fn check_all_have_pruned(
        &self,
        party: Option<&Party>,
        after: Offset,
        wanted: Subscription,
    ) -> Result<(), Problem> {
        for replica in (0..self.shared.replicas.len()).filter(|_| self.has_twins()) {
            let mut backoff = Backoff::default();
            loop {
                let refusal = self.refusal_by(replica, party, after, wanted);
                match tokio::time::timeout(self.allowed_silence(), refusal).await.ok().flatten() {
                    Some(Problem { code: Code::HistoryPruned, .. }) => break,
                    Some(Problem { code: Code::QuotaExceeded, retry_after, .. }) => {
                        backoff.wait(retry_after).await
                    }
                    _ => {
                        let message = "One replica has pruned history that another may still have. \
                                       Start that one, or take it out of the profile.";
                        return Err(Problem {
                            message: message.into(),
                            ..Code::Unavailable.into()
                        });
                    }
                }
            }
        }
        Ok(())
    }

    /// `None` if the replica serves the stream, or cannot be reached.
    async fn refusal_by(
        &self,
        replica: usize,
        party: Option<&Party>,
        Offset(after): Offset,
        Subscription { allegements, instructions, offers, accounts }: Subscription,
    ) -> Option<Problem> {
        let mut stub = self.shared.replicas[replica].connection(0).await.ok()?.stub();
        match party.map(Party::to_string) {
            Some(party) => {
                let request = v1::FollowUpdatesRequest {
                    party,
                    after,
                    allegements,
                    instructions,
                    offers,
                    accounts,
                };
                first_refusal(stub.follow_updates(self.authorized(request)).await).await
            }
            None => {
                let request = v1::FollowAllUpdatesRequest {
                    after,
                    allegements,
                    instructions,
                    offers,
                    accounts,
                };
                first_refusal(stub.follow_all_updates(self.authorized(request)).await).await
            }
        }
    }
}

async fn first_refusal<M>(opened: Result<Response<Streaming<M>>, Status>) -> Option<Problem> {
    let status = match opened {
        Ok(stream) => stream.into_inner().message().await.err()?,
        Err(status) => status,
    };
    api::to_problem(&status)
}
