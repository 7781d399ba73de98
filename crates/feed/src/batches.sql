-- The trades of a netting batch share their offsets, so `trade_number` tells a party's apart, from 1.
ALTER TABLE trades
    ADD trade_number smallint NOT NULL DEFAULT 1,
    DROP CONSTRAINT trades_pkey,
    ADD PRIMARY KEY (party, ledger_offset, requested_at, trade_number);

ALTER TABLE legs
    ADD trade_number smallint NOT NULL DEFAULT 1,
    DROP CONSTRAINT legs_pkey,
    ADD PRIMARY KEY (party, ledger_offset, requested_at, trade_number, number);

ALTER TABLE receipts
    ADD trade_number smallint NOT NULL DEFAULT 1,
    DROP CONSTRAINT receipts_pkey,
    ADD PRIMARY KEY (party, ledger_offset, requested_at, trade_number);
