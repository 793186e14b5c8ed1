<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="name">Portefeuille</string>
  <string name="starting">Le portefeuille démarre…</string>
  <string name="not_started">Le portefeuille n’a pas pu démarrer et va réessayer. Vérifiez qu’il reste de la place sur le téléphone. Ne supprimez pas l’application sans avoir vos 18 mots.</string>
  <string name="online">Actif en arrière-plan</string>
  <string name="money">Argent reçu</string>
  <string name="saved">Le fichier est enregistré.</string>
  <string name="not_saved">Le fichier n’a pas pu être enregistré.</string>
</resources>
