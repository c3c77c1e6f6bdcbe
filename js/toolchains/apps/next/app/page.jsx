import Prices from "../Prices.jsx";
import { receipt } from "../receipt.js";

export const dynamic = "force-dynamic";

export default async function Page() {
  return (
    <main>
      <p>{await receipt()}</p>
      <Prices />
    </main>
  );
}
