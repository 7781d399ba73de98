-- `offer_changes` is whole up to this offset. A feed of format 4 moves only `progress`, and writes no offers.
CREATE TABLE offer_progress (
    party text PRIMARY KEY,
    ledger_offset bigint NOT NULL
);
