"""Sub-accounts, their states, and offers that name them."""

import unittest
from datetime import date

from test_client import HOUR, client

from harbourline import AccountStatus, Leg, Problem


class AccountsTest(unittest.TestCase):
    def test_a_frozen_account_delivers_once_it_is_opened_and_can_then_be_closed(self) -> None:
        issuer, buyer, name = client("registrar"), client("bank-b"), "registrar/treasury"
        began = issuer.offset()
        issuer.set_account(name, "open")
        buyer.set_account("bank-b/c7", "open")
        issue = Leg("registrar", name, "XS0001", 81, "issue", contracts=1)
        self.assertEqual(issuer.submit("into-treasury", [issue]).status, "committed")
        self.assertEqual([(it.owner, it.amount) for it in issuer.balances(account=name)], [(name, 81)])
        self.assertIn(name, [it.owner for it in issuer.contracts(all_accounts=True)])

        before_freeze = issuer.offset()
        issuer.set_account(name, "frozen")
        self.assertIn(AccountStatus(name, "frozen", [], False), issuer.accounts())
        with self.assertRaises(Problem) as refusal:
            issuer.set_account(name, "open", as_of=before_freeze)
        self.assertEqual(refusal.exception.code, "ID_CONFLICT")

        day = date(2031, 3, 14)
        for side, other, own, theirs in (issuer, buyer, name, "bank-b/c7"), (buyer, issuer, "bank-b/c7", name):
            side.make_offer(
                "placed", "deliver" if side is issuer else "receive", other.party, "XS0001", 81, settle_by=HOUR,
                account=own, counterparty_account=theirs, common_id="deal 1", trade_date=day,
            )
        batches = issuer.follow(began, offers=True, accounts=True)
        self.addCleanup(batches.close)
        offers = (it for batch in batches for it in batch.offers if it.reference == "placed")
        next(it for it in offers if name in [obstacle.account for obstacle in it.waiting_for])
        issuer.set_account(name, "open")
        settled = next(it for it in offers if it.state == "settled")
        self.assertEqual((settled.account, settled.common_id, settled.trade_date), (name, "deal 1", "2031-03-14"))

        issuer.set_account(name, "closed")
        self.assertEqual([it.state for it in issuer.account_changes(began)], ["open", "frozen", "open", "closed"])
        next(it for batch in batches for it in batch.account_changes if it.state == "closed")

    def test_an_issuer_lists_what_it_has_frozen(self) -> None:
        issuer, name = client("central-bank"), "bank-c/supervised"
        issuer.set_account(name, "frozen", instrument="EUR")
        self.assertEqual([(it.account, it.frozen_instruments) for it in issuer.accounts(as_issuer=True)], [(name, ["EUR"])])
        issuer.set_account(name, "open", instrument="EUR")
        self.assertEqual((list(issuer.accounts(as_issuer=True)), issuer.instruments_frozen_by_resumption()), ([], []))
