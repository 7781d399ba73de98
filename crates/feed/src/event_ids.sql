-- A payment names its submitter's event in the memo of its first leg, and has an id that `PaymentId` has made.
UPDATE trades SET event_id = memo
FROM (
    SELECT trades.ctid AS place, memo FROM trades NATURAL JOIN legs
    WHERE party = ANY($1) AND ledger_offset > $2 AND number = 1 AND event_id IS NULL
        AND trade_id ~ '^event-[0-9a-f]{24}([.][0-9]+)?$'
        AND EXISTS (SELECT FROM event_changes AS known
            WHERE (known.party, known.issuer, known.event_id) = (trades.party, submitter, memo))
) AS payments
WHERE trades.ctid = place
