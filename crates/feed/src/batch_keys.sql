-- A bank's own foreign keys or views may depend on the keys of `schema.sql`, and this then fails at once.
ALTER TABLE trades DROP CONSTRAINT trades_pkey;
ALTER TABLE legs DROP CONSTRAINT legs_pkey;
ALTER TABLE receipts DROP CONSTRAINT receipts_pkey;

ALTER TABLE trades ADD PRIMARY KEY (party, ledger_offset, requested_at, trade_number);
ALTER TABLE legs ADD PRIMARY KEY (party, ledger_offset, requested_at, trade_number, number);
ALTER TABLE receipts ADD PRIMARY KEY (party, ledger_offset, requested_at, trade_number);
