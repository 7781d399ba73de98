-- The parties that a feed with `--all` writes. They share the row of `progress` whose `party` is `feed`.
CREATE TABLE shared_feeds (
    party text PRIMARY KEY,
    feed text NOT NULL
);
