//! What nodes of earlier releases do not know.
//!
//! **Invariant: no node is sent a field that it would pass over, if that could change what the call does.**
//! Nodes refuse unknown fields from format 6 on, so the list here ends with that format.

use std::any::Any;
use std::collections::BTreeSet;

use api::v1;
use api::v1::exchange_request::Call;
use ledger::{Code, Problem};

/// A field that a request has, and the format of the first release that knows it.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    field: &'static str,
    pub format: u32,
}

/// Returns the need of the first of these fields that is not empty.
macro_rules! since {
    ($request:ident, $format:literal, $($message:ident { $($field:ident),+ })+) => {$(
        if let Some(it) = $request.downcast_ref::<v1::$message>() {
            $(if is_given(&it.$field) {
                return Some(Need { field: stringify!($field), format: $format });
            })+
        }
    )+};
}

fn is_given<T: Default + PartialEq>(value: &T) -> bool {
    *value != T::default()
}

impl Need {
    /// A field that only makes an answer smaller, such as a page's size, is not needed.
    pub fn of(request: &dyn Any) -> Option<Self> {
        since! { request, 5,
            InstructRequest { hold, settle_from, priority, net_funding, netting }
            CoordinateRequest { netting }
            SubmitRequest { net_funding }
            FollowUpdatesRequest { offers }
            GetBalancesRequest { with_emptied, page_token }
            ListMandatesRequest { as_issuer }
            GetRegistryRequest { page_token }
        }
        since! { request, 6,
            AmendOfferRequest { withdraw_cancellation }
        }
        None
    }

    pub fn of_call(call: &Call) -> Option<Self> {
        match call {
            Call::Submit(it) => Self::of(it),
            Call::Instruct(it) => Self::of(it),
            Call::Coordinate(it) => Self::of(it),
            Call::AmendOffer(it) => Self::of(it),
            Call::CancelOffer(it) => Self::of(it),
            _ => None,
        }
    }

    pub fn refusal(self) -> Problem {
        let Self { field, format } = self;
        let message = format!(
            "The node's release would pass over `{field}`, so the call was not sent to it. \
             Upgrade the node to a release of format {format} or later."
        );
        Problem { message, ..Code::InvalidRequest.into() }
    }
}

/// The newest format that the node which gave this answer knows.
pub(crate) fn format_of(answer: &v1::GetRegistryResponse) -> u32 {
    answer.newest_format_version.max(if answer.format_version == 0 { 4 } else { 5 })
}

/// A node of format 4 answers a look-up with every name, and marks no issuer.
pub(crate) fn narrow(answer: &mut v1::GetRegistryResponse, asked: &v1::GetRegistryRequest) {
    if format_of(answer) > 4 {
        return;
    }
    let issuers =
        |of: &[v1::Instrument]| BTreeSet::from_iter(of.iter().map(|it| it.issuer.clone()));
    let all = issuers(&answer.instruments);
    answer.instruments.retain(|it| asked.instruments.contains(&it.name));
    let wanted = issuers(&answer.instruments);
    answer.parties.retain(|it| asked.parties.contains(&it.name) || wanted.contains(&it.name));
    answer.parties.iter_mut().for_each(|it| it.is_issuer = all.contains(&it.name));
}
