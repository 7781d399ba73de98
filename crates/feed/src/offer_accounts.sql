-- Rows from before format 7 may have none of these, and are of the main account.
ALTER TABLE offer_changes
    ADD IF NOT EXISTS account text,
    ADD IF NOT EXISTS counterparty_account text,
    ADD IF NOT EXISTS common_id text,
    ADD IF NOT EXISTS trade_date date;
