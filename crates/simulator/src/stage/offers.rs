//! Offers on the stage, in few words.

use std::time::Duration;

use ledger::{
    Amendment, Amount, Offer, OfferDirection, OfferFilter, OfferStatus, OfferTerms, Offset,
    Particulars, Problem,
};
use participant::{
    ChangeOffer, Command, MakeOffer, OfferQuery, PendingCommand, Poll, Subscription,
};

use super::business::{parse, party};
use super::{Stage, account};

/// As in `a delivers b 10 BOND for 95 EUR` or `b/c7 receives a 10 BOND`. It stands for the stage's first hour.
pub fn offer(reference: &str, text: &str) -> Offer {
    let amount = |units| Amount::new(parse(units)).expect("a valid amount");
    let words = Vec::from_iter(text.split(' '));
    let (cash, direction) = match words[..] {
        [_, verb, _, _, _, "for", units, currency] => {
            (Some((parse(currency), amount(units))), verb)
        }
        [_, verb, _, _, _] => (None, verb),
        _ => panic!("`{text}` is not an offer"),
    };
    let (own, theirs) = (account(words[0]), account(words[2]));
    let (account, counterparty_account) = (own.sub_account, theirs.sub_account);
    let terms = OfferTerms {
        particulars: Particulars { account, counterparty_account, ..Particulars::NONE },
        party: own.party,
        direction: if direction == "delivers" {
            OfferDirection::Deliver
        } else {
            OfferDirection::Receive
        },
        counterparty: theirs.party,
        quantity: amount(words[3]),
        instrument: parse(words[4]),
        cash,
    };
    Offer::new(parse(reference), terms, Offset::ZERO.plus(Duration::from_secs(3600)))
}

/// `None` while the call is on its way, or waits for an outcome.
type Answer = Result<Option<OfferStatus>, Problem>;

impl Stage {
    pub fn make_offer(&mut self, offer: Offer) -> Answer {
        self.see_through(offer.terms.party.clone().as_str(), MakeOffer::new(offer, false))
    }

    /// They reach the nodes in one batch.
    pub fn make_offers(&mut self, offers: impl IntoIterator<Item = Offer>) {
        for offer in offers {
            let host = self.host(&offer.terms.party);
            let mut call = PendingCommand::new(MakeOffer::new(offer, false), Duration::ZERO);
            self.poll(host, &mut call).expect("the node takes it");
        }
        self.run();
    }

    pub fn cancel_offer(&mut self, asker: &str, reference: &str) -> Answer {
        self.see_through(asker, ChangeOffer::cancel(party(asker), parse(reference)))
    }

    pub fn amend_offer(&mut self, asker: &str, reference: &str, amendment: Amendment) -> Answer {
        self.see_through(
            asker,
            ChangeOffer::amend(party(asker), parse(reference), amendment).tied(self.tie()),
        )
    }

    fn see_through(&mut self, asker: &str, command: impl Command<Answer = OfferStatus>) -> Answer {
        let (host, mut call) =
            (self.host(&party(asker)), PendingCommand::new(command, Duration::ZERO));
        for _ in 0..2 {
            if let Poll::Ready(status) = self.poll(host, &mut call)? {
                return Ok(Some(status));
            }
            self.run();
        }
        Ok(None)
    }

    pub fn offer(&self, asker: &str, reference: &str) -> OfferStatus {
        let (asker, reference) = (party(asker), parse(reference));
        self.ask(&asker, |it| it.offer(&asker, &reference, &|_| false))
            .expect("the party has made it")
    }

    pub fn offers(&self, asker: &str, filter: OfferFilter) -> Vec<OfferStatus> {
        let mut query = OfferQuery { party: party(asker), filter, first: None, page_size: 1000 };
        let mut all = Vec::new();
        loop {
            let page = self.ask(&query.party, |it| it.offers(&query, &|_| false));
            let (offers, next) = page.expect("the node answers");
            all.extend(offers);
            query.first = next;
            if next.is_none() {
                return all;
            }
        }
    }

    /// The first batch of the changes of the party's offers after an offset.
    pub fn offer_changes(&self, asker: &str, after: Offset) -> Result<Vec<OfferStatus>, Problem> {
        let (asker, wanted) = (party(asker), Subscription { offers: true, ..Default::default() });
        self.ask(&asker, |snapshot| Ok(snapshot.news(&asker, after, wanted)?.offers))
    }
}
