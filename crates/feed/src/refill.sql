-- A restore may add rows within a gap, whose one movement has counted them already. The gap shrinks by those.
WITH found AS (
    SELECT party, gaps.after_offset, gaps.ledger_offset AS gap_end, owner, instrument,
        max(movements.ledger_offset) AS latest, sum(amount) AS amount, sum(amount_in_lots) AS amount_in_lots
    FROM gaps JOIN movements USING (party)
    WHERE party = ANY($1) AND gaps.after_offset < movements.ledger_offset AND movements.ledger_offset < gaps.ledger_offset
    GROUP BY party, gaps.after_offset, gaps.ledger_offset, owner, instrument
), taken_off AS (
    INSERT INTO movements AS old
    SELECT party, gap_end, owner, instrument, -amount, -amount_in_lots FROM found
    ON CONFLICT (party, ledger_offset, owner, instrument) DO UPDATE SET
        amount = old.amount + excluded.amount,
        amount_in_lots = old.amount_in_lots + excluded.amount_in_lots
)
UPDATE gaps SET after_offset = filled.latest
FROM (SELECT party, after_offset, gap_end, max(latest) AS latest FROM found GROUP BY party, after_offset, gap_end) AS filled
WHERE (gaps.party, gaps.after_offset, gaps.ledger_offset) = (filled.party, filled.after_offset, filled.gap_end)
