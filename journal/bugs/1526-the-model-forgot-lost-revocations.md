# 1526: the simulator's model of mandates forgot lost revocations

**How it showed.** In seeds 76000002344 and 76000002476, a grantor listed no mandate after a disaster, where the model expected the first grant. Changes of timing then made both pass.

**Cause.** The check was wrong, and the nodes were right. Each mandate was granted in the history that was kept, and revoked in the one that was lost, so the node [revoked it again](415-what-was-taken-back-counted-again.md). The model struck out every lost change alike.
It therefore demanded the very fault that 415 fixed. That went unseen because simulated nodes are given their copies of retractions only in runs with offers, and the cut must fall between a grant and its revocation.

**Fix.** The model works out which mandates the lost changes revoked or narrowed. No node may list those, and no trade that is requested after the cut may commit under them.
At first it demanded this of every run, and seed 10300000023 failed, which has no offers. The model and the simulated nodes now ask the scenario the same question, and runs without offers are judged as before. Giving the copies to every run is still to do.
The model does not cover a revocation that is lost with all its copies, or a member that withdraws all consent. A seed that meets either will fail, and must be read.

**Tests.** On the old code, both seeds fail without the fix and pass with it. `a_lost_revocation_or_narrowing_must_end_a_mandate_and_a_lost_widening_must_not` stages the model alone.
It caught a fault in the first fix, which overlooked a change that revokes and grants the same terms again. The node repeats that revocation like any other.
