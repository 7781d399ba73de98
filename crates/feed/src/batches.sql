-- The trades of a netting batch share their offsets, so `trade_number` tells a party's apart, from 1.
ALTER TABLE trades ADD IF NOT EXISTS trade_number smallint NOT NULL DEFAULT 1;
ALTER TABLE legs ADD IF NOT EXISTS trade_number smallint NOT NULL DEFAULT 1;
ALTER TABLE receipts ADD IF NOT EXISTS trade_number smallint NOT NULL DEFAULT 1;

-- A feed of format 4 may be put back, or may share these tables. It gives NULL for a column that it does not know.
CREATE OR REPLACE FUNCTION first_trade() RETURNS trigger LANGUAGE plpgsql
AS $$ BEGIN NEW.trade_number := 1; RETURN NEW; END $$;

DROP TRIGGER IF EXISTS first_trade ON trades;
CREATE TRIGGER first_trade BEFORE INSERT ON trades
FOR EACH ROW WHEN (NEW.trade_number IS NULL) EXECUTE FUNCTION first_trade();

DROP TRIGGER IF EXISTS first_trade ON legs;
CREATE TRIGGER first_trade BEFORE INSERT ON legs
FOR EACH ROW WHEN (NEW.trade_number IS NULL) EXECUTE FUNCTION first_trade();

DROP TRIGGER IF EXISTS first_trade ON receipts;
CREATE TRIGGER first_trade BEFORE INSERT ON receipts
FOR EACH ROW WHEN (NEW.trade_number IS NULL) EXECUTE FUNCTION first_trade();
