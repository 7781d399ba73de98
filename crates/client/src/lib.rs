//! What an application links to seal, submit and follow trades.
//!
//! ```no_run
//! use futures::TryStreamExt;
//! use harbourline_client::ledger::{Amount, Leg, Offset, Party, Problem, Trade, TradeKey};
//! use harbourline_client::{Client, Profile};
//!
//! # async fn example() -> Result<(), Problem> {
//! let client = Client::connect(&Profile::load("clients/buyer.toml")?).await?;
//! let (buyer, seller): (Party, Party) = ("buyer".parse()?, "seller".parse()?);
//! let trade = Trade {
//!     key: TradeKey { submitter: buyer.clone(), id: "trade-1".parse()? },
//!     legs: vec![
//!         Leg::transfer(buyer.clone(), seller.clone(), "EUR".parse()?, Amount::new(9_950)?),
//!         Leg::transfer(seller, buyer.clone(), "BOND-1".parse()?, Amount::new(100)?),
//!     ],
//! };
//! if let Some(problem) = client.settle(trade).await?.state.problem() {
//!     println!("Nothing moved: {problem}");
//! }
//!
//! let mut updates = client.follow(&buyer, Offset::ZERO);
//! while let Some(batch) = updates.try_next().await? {
//!     println!("{} trades up to {}", batch.updates.len(), batch.offset);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! Every failure is a [`Problem`](ledger::Problem), an unreachable node included. A trade that
//! aborts is no failure of the call, but an outcome. Once any try of a call may have taken effect, the
//! call fails with `UNAVAILABLE`, whatever its last try met, and the message has the id and the expiry.

mod accounts;
mod amend;
mod bulk;
mod cached;
mod client;
mod clock;
mod closes;
mod doubt;
mod events;
mod exchange;
mod follow;
mod instructions;
mod mandates;
mod offers;
mod problems;
mod profile;
mod pruned;
mod reads;
mod receipts;
mod registry;
mod replica;
mod retry;
mod selection;
mod trades;

pub use crate::amend::{CLOSER_READS, ChangeSpan, new_change_id};
pub use accounts::AccountPages;
pub use api::ReadAt;
pub use bulk::{Answered, Prepared, Standing};
pub use client::Client;
pub use clock::DEFAULT_LIFETIME;
pub use follow::{AllUpdatesBatch, Subscription, UpdateBatch};
pub use instructions::Show;
pub use ledger;
pub use offers::explain_repeated_offer;
pub use profile::Profile;
pub use reads::{Access, Accounts, AsOf, BalancePages, ContractPage, Holdings, PageToken};
pub use seal::{ConsortiumKeys, NameQuery, Receipt, Registry, SealingKey};
pub use trades::{Order, TradeQuery, Wait};
