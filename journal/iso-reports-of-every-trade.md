# ISO reports of every trade

The gateway now reports instructed and submitted trades, issues and redemptions as it does offers: with a sese.025 for each leg of securities, with their payment in semt.017, and in semt.018 while they are open.

## The problem

The gateway was built for offers, and its statements were marked complete all the same. semt.017 called an instructed delivery against payment free ([5050](bugs/5050-semt-017-called-an-instructed-dvp-free.md)),
and semt.018 left out a matched delivery that was failing ([5051](bugs/5051-semt-018-omitted-a-pending-instruction.md)). Cash had a camt.054 whatever had moved it, but securities arrived with no message.

## Which cash pays for which securities

A trade has up to 64 legs and says nothing of that. ISO wants one security, one counterparty and at most one amount.

| option | verdict |
| --- | --- |
| Against payment only if the trade has just two legs | A delivery against a price and a fee would be free, which is 5050 again |
| Against any cash that the party gets in the trade | It would name a payer who paid nothing |
| Against the cash that moves the other way between the same two parties | Chosen |

Several such legs of cash are added up, in the first one's currency. If several legs of securities share them, each is `APMT`, the first has the whole amount, and the others have zero.
Giving each the whole would count the cash twice, a share would be a price that nobody agreed, and a sese.025 against payment should have an amount.
In a ring, where bonds go to one party and the cash comes from another, the delivery is free, and the cash has its own camt.054.

## The reference

`AcctOwnrTxId` is `NONREF`, as it already was in semt.017. A trade's id would read better, but somebody else may have chosen it, and a bank's system would book its own instruction of that name as settled.

## What it cost

About 170 lines, in `postings.rs`, of which 45 moved there. Nothing was deleted, and no node does more. A pending leg is described as an offer is, so the reasons' codes are written once.
A bank now gets sese.025 that answer none of its instructions. Ten of our own scripts had taken any sese.025 for that of their trade, so the changelog warns of it.
