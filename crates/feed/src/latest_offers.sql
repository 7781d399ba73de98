-- A reference names one open offer at a time. So an open row is stale if its reference has gone on under another number.
CREATE OR REPLACE VIEW offers AS
SELECT * FROM (
    SELECT DISTINCT ON (party, reference, offer_number) *
    FROM offer_changes
    ORDER BY party, reference, offer_number, ledger_offset DESC, number DESC
) AS latest
WHERE state IN ('settled', 'cancelled', 'expired', 'failed') OR NOT EXISTS (
    SELECT FROM offer_changes AS later
    WHERE (later.party, later.reference) = (latest.party, latest.reference)
        AND (later.ledger_offset, later.number) > (latest.ledger_offset, latest.number)
);
