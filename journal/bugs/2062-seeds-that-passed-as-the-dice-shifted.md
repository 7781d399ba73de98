# 2062: failing seeds that passed only as the dice shifted

**Who found it.** A reading of the journal against `failed-seeds.txt`.

**The fix.** That file now has the four seeds that met a silent node, and those of 953, 1142, 1333, 1334, 1411, 1420, 1526 and 1530 to 1533.
For 1333, each step of a simulated participant checks that the timer of its hold was set in its present life. That check was not run against the old shell.

**What is left.** The causes of those four seeds remain unproved, since they draw other runs today. No run among some 700 new combined seeds met a silent node after the last fault.
