-- Two feeds of an earlier release could both take a party on. Each wrote the gap, and added it to the balances.
DELETE FROM gaps USING gaps AS first
WHERE gaps.party = ANY($1) AND gaps.ctid > first.ctid
    AND (gaps.party, gaps.after_offset, gaps.ledger_offset) = (first.party, first.after_offset, first.ledger_offset)
