-- The first gap after a doubled one (see repair.sql) has set the balances right. Its movement was worked out from
-- the doubled balances, and so lacks what those have over the movements. Rows within a gap are for refill.sql.
WITH doubled AS (
    SELECT party, ledger_offset FROM gaps WHERE party = ANY($1) AND after_offset = 0
    GROUP BY party, ledger_offset HAVING count(*) > 1
), later AS (
    SELECT party, min(gaps.ledger_offset) AS gap_end FROM gaps JOIN doubled USING (party)
    WHERE doubled.ledger_offset <= after_offset AND after_offset < gaps.ledger_offset AND party NOT IN (
        SELECT party FROM gaps JOIN movements USING (party)
        WHERE party = ANY($1) AND after_offset < movements.ledger_offset AND movements.ledger_offset < gaps.ledger_offset)
    GROUP BY party
)
INSERT INTO movements AS old
SELECT party, gap_end, owner, instrument, sum(amount), sum(amount_in_lots)
FROM later JOIN (
    SELECT party, owner, instrument, amount, amount_in_lots FROM balances
    UNION ALL SELECT party, owner, instrument, -amount, -amount_in_lots FROM movements
) AS excess USING (party)
GROUP BY party, gap_end, owner, instrument HAVING sum(amount) <> 0 OR sum(amount_in_lots) <> 0
ON CONFLICT (party, ledger_offset, owner, instrument) DO UPDATE SET
    amount = old.amount + excluded.amount,
    amount_in_lots = old.amount_in_lots + excluded.amount_in_lots
